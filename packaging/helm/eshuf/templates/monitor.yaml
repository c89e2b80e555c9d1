{{- if .Values.monitoring.tokenSecret }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson (merge (include "eshuf.labels" . | fromYaml) .Values.monitoring.labels) }}
spec:
  # The alert rules expect the job "eshuf".
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "eshuf.labels" . | nindent 6 }}
      app.kubernetes.io/component: meta
  podMetricsEndpoints:
    - port: api
      scheme: {{ include "eshuf.scheme" . }}
      authorization:
        credentials: {name: {{ quote .Values.monitoring.tokenSecret }}, key: token}
      {{- if .Values.tls.enabled }}
      tlsConfig:
        ca:
          secret: {name: {{ include "eshuf.tlsSecret" . }}, key: ca.crt}
        # Prometheus dials addresses. All pods have one certificate, which has this name.
        serverName: {{ .Release.Name }}-meta-0.{{ include "eshuf.domain" . }}
      {{- end }}
{{- end }}
