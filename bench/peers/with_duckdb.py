"""DuckDB's fastest form: it sorts by a seeded hash of line or id, and writes a file a thread."""

import duckdb

from bench.peers.peer_job import PeerJob

job = PeerJob()
database = duckdb.connect(
    config={
        "threads": job.threads,
        "memory_limit": f"{job.memory_bytes}B",
        "temp_directory": job.spill,
        "preserve_insertion_order": False,
        "autoinstall_known_extensions": False,
    }
)
database.execute("SET enable_progress_bar = false")
lines = f"""
    COPY (
        FROM read_csv({job.files}, auto_detect = false, columns = {{'line': 'VARCHAR'}},
                      header = false, delim = '\t', quote = '', escape = '')
        ORDER BY hash(line, {job.seed})
    ) TO '{job.output}'
    (FORMAT csv, PER_THREAD_OUTPUT, HEADER false, DELIM '\t', QUOTE '', ESCAPE '')
"""
rows = f"""
    COPY (FROM read_parquet({job.files}) ORDER BY hash(id, {job.seed})) TO '{job.output}'
    (FORMAT parquet, PER_THREAD_OUTPUT, COMPRESSION snappy, ROW_GROUP_SIZE 2048)
"""
job.time(lambda: database.execute(rows if job.parquet else lines))
