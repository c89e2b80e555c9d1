{{- $least := add1 .Values.copies }}
{{- /* `int` makes 0 of "auto". */}}
{{- $workers := int .Values.workers.replicas }}
{{- if and $workers (gt $least 2) (lt $workers $least) }}
{{- fail (printf "a dataset has %d copies, so the cluster needs at least %d workers" $least $least) }}
{{- end }}
{{- range $name := list "meta" "workers" "spot" }}
{{- $pool := index $.Values $name }}
{{- $labels := print (include "eshuf.labels" $) "\napp.kubernetes.io/component: " $name }}
{{- $running := lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $.Release.Name "-" $name) }}
{{- /* A spot machine goes whether or not its pod's eviction is allowed. */}}
{{- if ne $name "spot" }}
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
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  {{- if not (has $pool.replicas (list "auto" nil)) }}
  replicas: {{ $pool.replicas }}
  {{- else if $running }}
  # Kubernetes would shrink the pool to one pod if this field were taken away.
  replicas: {{ $running.spec.replicas }}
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
      spec: {{- include "eshuf.claim" $pool | nindent 8 }}
  {{- end }}
{{- end }}
