{{/* The domain under which each pod has its name. */}}
{{- define "eshuf.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The metadata hosts, with commas between them. */}}
{{- define "eshuf.hosts" -}}
{{- range $i := until (int .Values.meta.replicas) -}}
{{ if $i }},{{ end }}{{ $.Release.Name }}-meta-{{ $i }}.{{ include "eshuf.domain" $ }}
{{- end }}
{{- end }}

{{- define "eshuf.scheme" -}}
{{ ternary "https" "http" .Values.tls.enabled }}
{{- end }}

{{- define "eshuf.url" -}}
{{- range $i, $host := splitList "," (include "eshuf.hosts" .) -}}
{{ if $i }},{{ end }}{{ include "eshuf.scheme" $ }}://{{ $host }}:7400
{{- end }}
{{- end }}

{{- define "eshuf.tlsSecret" -}}
{{ .Values.tls.existingSecret | default (print .Release.Name "-tls") }}
{{- end }}

{{- define "eshuf.labels" -}}
app.kubernetes.io/name: eshuf
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
