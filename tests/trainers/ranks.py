"""Programs of one rank among several. Each prints what it has read, or its ValueError."""

import itertools
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import torch.distributed as dist

import eshuf
from eshuf.torch import EpochDataset, EpochLoader
from eshuf.train import agreement

agreement._THREAD_SECONDS = 10

READERS = {
    "EpochLoader": EpochLoader,
    "Batches": lambda dataset: dataset.batches.read(),
    "forked workers": lambda dataset: EpochLoader(dataset, num_workers=1),
    "follow": lambda dataset: eshuf.Bookmark().follow(EpochLoader(dataset)),
}


def dataset_of(folder, size=10, tail="short", **options):
    return EpochDataset(eshuf.open_folder(folder), size, tail=tail, **options)


def resumed(dataset, consumed):
    (bookmark := eshuf.Bookmark()).load_state_dict(dataset.batches.state(consumed))
    return bookmark.follow(EpochLoader(dataset))


def read(dataset, reader="EpochLoader", consumed=0):
    if consumed:
        return [int(record) for batch in resumed(dataset, consumed) for record in batch]
    return [int(record) for batch in READERS[reader](dataset) for record in batch]


def in_turn(action):
    """Each rank acts while the others wait, so one that waited for another would hang."""
    outcome = None
    for turn in range(dist.get_world_size()):
        if turn == dist.get_rank():
            try:
                outcome = action()
            except ValueError as error:
                outcome = str(error)
        dist.barrier()
    return outcome


def own_folders(join, rank, folders):
    join()
    return in_turn(lambda: [read(dataset_of(folder)) for folder in folders[rank]])


def made_before_the_group(join, rank, folders, reader):
    dataset = dataset_of(folders[rank])
    join()
    return in_turn(lambda: read(dataset, reader))


def pairs(join, rank, folders, by_group):
    join()
    group = [dist.new_group(each) for each in ([0, 1], [2, 3])][rank // 2]
    options = {"group": group} if by_group else {"rank": rank % 2, "ranks": 2}
    return in_turn(lambda: read(dataset_of(folders[rank], **options)))


def alone_first(join, rank, look, own, shared):
    join()
    if rank == 0:
        list(itertools.islice(EpochLoader(dataset_of(look)), 2))
        kept = EpochLoader(dataset_of(own))
        next(iter(kept))
        read(dataset_of(own, rank=0, ranks=1))
    return in_turn(lambda: read(dataset_of(shared)))


def own_options(join, rank, folder, options, reader):
    def train():
        own = dict(options[rank])
        consumed = own.pop("consumed", 0)
        return read(dataset_of(folder, **own), reader, consumed)

    join()
    return in_turn(train)


def after_a_loop(join, rank, folders, consumed, reader):
    """All read the first folder and any after the third, and then each its own."""

    join()
    read(first := dataset_of(folders[0]), reader)
    for short in folders[3:]:
        read(dataset_of(short), reader)
    second = first if folders[1 + rank] == folders[0] else dataset_of(folders[1 + rank])
    return in_turn(lambda: read(second, reader, consumed[rank]))


def unequal_and_sound(join, rank, folders, reader):
    """Rank 0 looks at a batch alone, and reads on after an error. All read two loaders at once."""
    join()
    seen, loaders = [], [READERS[reader](dataset_of(folder)) for folder in folders]
    if rank == 0:
        next(iter(loaders[0]))
        next(iter(READERS[reader](dataset_of(folders[0]))))
    batches = dataset_of(folders[0]).batches
    whole = batches.read_alone
    if rank == 0:
        batches.read_alone = lambda start: (x for n, x in enumerate(whole(start)) if 1 / (3 - n))
    try:
        for batch in batches.read():
            seen += batch
            if len(seen) == 10:
                read(dataset_of(folders[1]))  # A validation.
    except ZeroDivisionError:
        batches.read_alone = whole
        seen += itertools.chain(*batches.read(30))
    for _ in range(2):
        seen += itertools.chain(*(a + b for a, b in zip(*loaders, strict=True)))
    return [*map(int, seen)]


def in_threads(join, rank, folders):
    join()
    with ThreadPoolExecutor(1) as pool:
        return in_turn(lambda: [*pool.map(read, map(dataset_of, folders[rank]))])


def in_threads_with_all_opened(join, rank, folders, takes):
    """Each rank has made datasets of all folders. A thread reads its own ones ahead."""

    def train():
        bookmark, read = eshuf.Bookmark(), []
        for number, folder in enumerate(folders[rank]):
            steps = pool.submit(list, bookmark.steps(loaders[folder], number)).result()
            read += [bookmark.take(step) if takes else step.batch for step in steps]
        return [*map(int, itertools.chain(*read))]

    join()
    loaders = {each: EpochLoader(dataset_of(each)) for each in itertools.chain(*folders)}
    with ThreadPoolExecutor(1) as pool:
        return in_turn(train)


def in_racing_threads(join, rank, folders):
    """Each rank has begun one folder before it opens the other, and they begin different ones."""
    join()
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(read, dataset_of(folders[rank]), "Batches")
        while not agreement._current().ledgers:
            time.sleep(0.01)
        dist.barrier()
        second = pool.submit(read, dataset_of(folders[1 - rank]), "Batches")
        return first.result() + second.result()


def parts_of(join, rank, loops):
    """Each is a folder, with the number of batches to take."""
    join()
    own = ((EpochLoader(dataset_of(folder)), count) for folder, count in loops[rank])
    return in_turn(lambda: [len([*itertools.islice(*each)]) for each in own])


def resumed_in_turn(join, rank, loops):
    """Each is a folder, with the position to begin at."""
    join()
    return in_turn(lambda: [len(read(dataset_of(each), consumed=at)) for each, at in loops[rank]])


def own_host(join, rank, hosts, reader):
    os.chdir(f"{hosts}/{rank}")
    join()
    return in_turn(lambda: read(dataset_of("epoch"), reader))


def made_alike(join, rank, folders):
    join()
    loaders = [EpochLoader(dataset_of(folder)) for folder in folders]
    return in_turn(lambda: len([*loaders[rank]]))


def own_seeds(join, rank, name, options):
    def train():
        epoch = next(eshuf.Client().epochs(name, [0], seed=42 + rank, **options))
        return read(EpochDataset(epoch, 10, tail="short"))

    join()
    return in_turn(train)


def matched_before_the_group(join, rank, name, binary):
    if rank == 1:
        sys.stdin.read()
        add = [binary, "dataset", "add", f"{name}-late", "-"]
        subprocess.run(add, input=b"1000\n", check=True, stdout=subprocess.DEVNULL)
    epoch = eshuf.Client().submit(f"{name}-*", seed=1).wait()
    print("matched", file=sys.stderr, flush=True)
    join()
    return in_turn(lambda: read(EpochDataset(epoch, 10, tail="short")))


def matched_after_a_look(join, rank, name, binary, looked_at, phases):
    def length(numbers):
        mixture = (lambda _: {}) if phases else None
        return len(next(eshuf.Client().epochs(f"{name}-*", numbers, seed=1, mixture=mixture)))

    join()
    if rank == 0:
        length(looked_at)
        command = [binary, "dataset", "add", f"{name}-late", "-"]
        subprocess.run(command, input=b"late\n", check=True, stdout=subprocess.DEVNULL)
    dist.barrier()
    return in_turn(lambda: length(range(2)))


def matched_in_rounds(join, rank, name, binary, numbers):
    """Each rank adds a dataset as soon as it has matched."""

    def add(suffix):
        command = [binary, "dataset", "add", f"{name}-{suffix}", "-"]
        subprocess.run(command, input=suffix.encode(), check=True, stdout=subprocess.DEVNULL)

    def lengths():
        client, options = eshuf.Client(), {"seed": 1, "several_sets": True}
        found = [
            client.submit(f"{name}-*", epoch=number, **options).wait(),
            *client.epochs(f"{name}-*", [number], **options),
            *client.epochs(f"{name}-*", [number], mixture=lambda _: {}, **options),
        ]
        add(f"{rank}-{len(rounds)}")
        return [*map(len, found)]

    join()
    rounds = []
    for number in numbers:  # noqa: B007
        rounds.append(in_turn(lengths))
    return rounds


def main(program, port, rank, ranks, run, arguments):
    def join():
        """As under torchrun, the store outlasts the run. Only gloo's keys are the run's own."""
        store = dist.TCPStore("127.0.0.1", port)
        dist.init_process_group("gloo", store=dist.PrefixStore(run, store), **place)
        dist.distributed_c10d._get_default_store = lambda: store
        # A rank that ends while another is still connecting would fail that one.
        joined = dist.PrefixStore(f"{run}-joined", store)
        joined.set(str(rank), "")
        joined.wait([str(other) for other in range(ranks)])

    place = {"rank": rank, "world_size": ranks}
    print(json.dumps(globals()[program](join, rank, **arguments)))
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*json.loads(sys.argv[1]))
