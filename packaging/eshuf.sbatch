#!/bin/bash
# Runs an eshuf cluster on a Slurm allocation, until the job is cancelled or its time is up:
#
#   sbatch --nodes=32 --time=12:00:00 eshuf.sbatch SECRET_FILE LOCAL_DIR FLAGS
#
# FLAGS are those of `eshuf node`, and include --tls-cert and --tls-key, or else --plain-http.
# eshuf and etcd must be on PATH and SECRET_FILE readable on every node. LOCAL_DIR is on each
# node's own disk.
#SBATCH --job-name=eshuf
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --signal=B:USR1@60
set -euo pipefail

secret_file=${1:?give the secret file and a folder on local disk}
local_dir=${2:?give a folder on local disk}
shift 2

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
named=("${hosts[@]:0:$((${#hosts[@]} >= 3 ? 3 : 1))}")
case $* in
*--tls-cert*) scheme=https ;;
*--plain-http*) scheme=http ;;
*) echo "give --tls-cert and --tls-key, or --plain-http" >&2 && exit 2 ;;
esac
port=7400
if [[ " $* " =~ .*\ --port[\ =]([^ ]+) ]]; then port=${BASH_REMATCH[1]}; fi
urls=$(printf "$scheme://%s:$port," "${named[@]}")
echo "export ESHUF_URL=${urls%,}"
echo "export ESHUF_TOKEN=\$(eshuf token --secret-file ${secret_file@Q})"

# The job's end is a stop of the whole cluster, for which no node needs to drain. USR1 comes shortly
# before the time limit. scancel gives no warning, but `cluster stop` also ends drains under way.
announce_stop() {
  ESHUF_URL=${urls%,} ESHUF_TOKEN=$(eshuf token --secret-file "$secret_file") eshuf cluster stop ||
    true
}
trap announce_stop USR1
trap 'announce_stop; kill "$!" 2>/dev/null || true' TERM

# Each allocation gets a new folder, also that of a requeued job: other hosts are another cluster.
# A node drains for as long as Slurm lets it after SIGTERM, and one that is taken away stays away.
srun --ntasks-per-node=1 --cpus-per-task="$SLURM_CPUS_ON_NODE" --no-kill \
  --kill-on-bad-exit=0 --wait=0 \
  eshuf node --coordinators "$(IFS=,; echo "${named[*]}")" \
  --dir "$local_dir/eshuf-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}" --secret-file "$secret_file" \
  --drain-on-term 840 --forget-after 5m "$@" &

# Each signal interrupts a wait. The last one gives srun's status.
while kill -0 "$!" 2>/dev/null; do wait "$!" || true; done
wait "$!"
