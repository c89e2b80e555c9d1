#!/usr/bin/env bash
# Runs a Kubernetes of one node in the current folder, until it is killed. one_node.py starts it in
# namespaces of its own, which have no route out. It changes no setting of the host.
# Usage: node.sh CNI_PLUGINS_FOLDER
set -euo pipefail
(($$ == 1)) || { echo "This must be the first process of its own namespaces." >&2 && exit 1; }

# Without kube-proxy, the node itself has the address of the API's Service.
address=10.78.0.1
hostname node
ip link set lo up
ip address add $address/32 dev lo
echo "nameserver $address" >resolv.conf
mount --bind resolv.conf /etc/resolv.conf
for folder in /run /var/log /var/lib /opt; do mount -t tmpfs none $folder; done
umount --recursive /sys/fs/cgroup
mount -t cgroup2 none /sys/fs/cgroup

# The kubelet wants these for the whole host. protectKernelDefaults has it only read these copies.
for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
  kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
  copy=$(mktemp -p /run)
  echo "${setting#*=}" >"$copy"
  mount --bind "$copy" "/proc/sys/${setting%=*}"
done
mount --make-rshared /

openssl genrsa -out accounts.key 2048
token=$(openssl rand -hex 16)
echo "$token,admin,1,system:masters" >tokens
kubectl config set-cluster one --server https://$address --certificate-authority certs/apiserver.crt
kubectl config set-credentials admin --token "$token"
kubectl config set-context one --cluster one --user admin
kubectl config use-context one

etcd --data-dir /run/etcd &>etcd.log &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --secure-port 443 \
  --advertise-address $address --bind-address $address --service-cluster-ip-range $address/24 \
  --token-auth-file tokens --authorization-mode RBAC --service-account-issuer https://one \
  --service-account-key-file accounts.key --service-account-signing-key-file accounts.key \
  --kubelet-preferred-address-types InternalIP &>apiserver.log &

mkdir cni
cat >cni/10.conflist <<END
{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "isDefaultGateway": true,
  "ipam": {"type": "host-local", "subnet": "10.66.1.0/24"}}]}
END
cat >containerd.toml <<END
version = 2
root = "$PWD/containerd"
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "localhost/pause:1"
  disable_cgroup = true
  disable_apparmor = true
  restrict_oom_score_adj = true
  cni = {bin_dir = "$1", conf_dir = "$PWD/cni"}
END
containerd --config containerd.toml &>containerd.log &

until kubectl get --raw /readyz &>/dev/null; do sleep 1; done
alone=(--kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0)
kube-controller-manager "${alone[@]}" --root-ca-file certs/apiserver.crt \
  --flex-volume-plugin-dir "$PWD/plugins" &>controllers.log &
kube-scheduler "${alone[@]}" &>scheduler.log &
python "$(dirname "$0")/pod_names.py" $address &>dns.log &

for image in ../images/*.tar; do ctr --namespace k8s.io images import "$image"; done
cat >kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
protectKernelDefaults: true
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
oomScoreAdj: 0
makeIPTablesUtilChains: false
imageGCHighThresholdPercent: 100
evictionHard: {nodefs.available: 0%}
volumePluginDir: $PWD/plugins
podLogsDir: $PWD/pods
resolvConf: ""
clusterDNS: [$address]
clusterDomain: cluster.local
END
kubelet --config kubelet.yaml --kubeconfig "$KUBECONFIG" --root-dir "$PWD/kubelet" \
  --cert-dir "$PWD/kubelet-certs" --node-ip $address &>kubelet.log &
touch started
wait
