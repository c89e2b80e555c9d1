{{- /*
Both outlive the release, as the volumes do. They are immutable, so that a tool which renders the
chart without `lookup` is refused, where it would give restarted pods another secret.
*/ -}}
{{- if not .Values.existingSecret }}
{{- $kept := lookup "v1" "Secret" .Release.Namespace .Release.Name }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "eshuf.labels" . | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
immutable: true
data: {{ $kept.data | default (dict "secret" (randAlphaNum 48 | b64enc)) | toJson }}
{{- end }}
{{- if and .Values.tls.enabled (not .Values.tls.existingSecret) }}
{{- $data := (lookup "v1" "Secret" .Release.Namespace (include "eshuf.tlsSecret" .)).data }}
{{- if not $data }}
{{- $authority := genCA "eshuf authority" 3650 }}
{{- $own := genSignedCert "eshuf" nil (list (print "*." (include "eshuf.domain" .))) 3650 $authority }}
{{- $data = dict "ca.crt" (b64enc $authority.Cert) "tls.crt" (b64enc $own.Cert) "tls.key" (b64enc $own.Key) }}
{{- end }}
---
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ include "eshuf.tlsSecret" . }}
  labels: {{- include "eshuf.labels" . | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
immutable: true
data: {{ toJson $data }}
{{- end }}
