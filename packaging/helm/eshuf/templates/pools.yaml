{{- $least := add1 .Values.copies }}
{{- if and .Values.workers.replicas (gt $least 2) (lt (int .Values.workers.replicas) $least) }}
{{- fail (printf "a dataset has %d copies, so the cluster needs at least %d workers" $least $least) }}
{{- end }}
{{- range $name := list "meta" "workers" "spot" }}
{{- $pool := index $.Values $name }}
{{- $labels := print (include "eshuf.labels" $) "\napp.kubernetes.io/component: " $name }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  {{- if not (kindIs "invalid" $pool.replicas) }}
  replicas: {{ $pool.replicas }}
  {{- end }}
  # No pod is ready before the others have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson ($pool.podAnnotations | default dict) }}
    spec: {{- include "eshuf.pod" (dict "chart" $ "name" $name "pool" $pool) | nindent 6 }}
  {{- if ne $name "spot" }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $pool.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $pool.storage }}}
  {{- end }}
{{- end }}
