{{/* A service account. It takes the `chart`, its `name`, its `annotations`, and `rules` for the API group `apps`. */}}
{{- define "eshuf.account" -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .name }}
  labels: {{- include "eshuf.labels" .chart | nindent 4 }}
  annotations: {{ toJson (.annotations | default dict) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .name }}
  labels: {{- include "eshuf.labels" .chart | nindent 4 }}
rules:
  {{- range .rules }}
  - {{ toJson (merge (dict "apiGroups" (list "apps")) .) }}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .name }}
  labels: {{- include "eshuf.labels" .chart | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .name }}, namespace: {{ .chart.Release.Namespace | quote }}}
{{- end }}
