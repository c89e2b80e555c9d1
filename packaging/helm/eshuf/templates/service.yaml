# Pods and clients need each pod's name, also while it starts, drains or is not ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "eshuf.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "eshuf.labels" . | nindent 4 }}
