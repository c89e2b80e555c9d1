apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-scripts
  labels: {{- include "eshuf.labels" . | nindent 4 }}
data: {{- (.Files.Glob "scripts/*").AsConfig | nindent 2 }}
---
# For the `envFrom` of clients.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "eshuf.labels" . | nindent 4 }}
data:
  ESHUF_URL: {{ include "eshuf.url" . }}
