{{/* The spec of a pod. It takes the `chart`, and the `name` and values of its `pool`. */}}
{{- define "eshuf.pod" -}}
{{- $release := .chart.Release.Name }}
{{- $values := .chart.Values }}
{{- $isMeta := eq .name "meta" }}
{{- $isSpot := eq .name "spot" }}
{{- /* With one copy the cluster can never lose a machine, so /readyz would never pass. */}}
{{- $probePath := ternary "/healthz" "/readyz" (eq (int $values.copies) 1) }}
{{- $tenYears := 315360000 -}}
serviceAccountName: {{ $release }}
# Kubernetes would add variables such as ESHUF_PORT.
enableServiceLinks: false
# A pod stops when that is safe. Only the end of its machine sets it a deadline.
terminationGracePeriodSeconds: {{ $tenYears }}
{{ include "eshuf.podSettings" . }}
{{- if $values.oneForEachNode }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "eshuf.labels" .chart | nindent 12 }}
          matchExpressions:
            - {key: app.kubernetes.io/component, operator: {{ ternary "In" "NotIn" $isMeta }}, values: [meta]}
{{- end }}
containers:
  - name: eshuf
    {{- include "eshuf.containerSettings" .chart | nindent 4 }}
    args:
      - node
      - --coordinators={{ include "eshuf.hosts" .chart }}
      - --advertise=$(POD_HOST)
      - --dir=/data/eshuf
      - --secret-file=/secret/secret
      - --copies={{ $values.copies }}
      {{- if $values.tls.enabled }}
      - --tls-cert=/tls/tls.crt
      - --tls-key=/tls/tls.key
      {{- else }}
      - --plain-http
      {{- end }}
      {{- if $isMeta }}
      - --workers=0
      {{- else }}
      - --memory={{ .pool.memory }}
      - --drain-on-term={{ ternary $tenYears (int .pool.drainSeconds) $isSpot }}
      {{- end }}
      {{- range .pool.flags }}
      - {{ quote . }}
      {{- end }}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      - {name: POD_HOST, value: "$(POD_NAME).{{ include "eshuf.domain" .chart }}"}
      - name: POD_REVISION
        valueFrom: {fieldRef: {fieldPath: "metadata.labels['controller-revision-hash']"}}
      - {name: PROBE_PATH, value: {{ $probePath }}}
      - {name: ESHUF_URL, value: {{ include "eshuf.url" .chart | quote }}}
      {{- range $values.env }}
      - {{ toJson . }}
      {{- end }}
    envFrom: {{ toJson $values.envFrom }}
    ports:
      - {name: {{ ternary "api" "reads" $isMeta }}, containerPort: {{ ternary 7400 7405 $isMeta }}}
    readinessProbe:
      periodSeconds: 5
      timeoutSeconds: 10
      {{- if $isMeta }}
      exec:
        command: [/chart/meta-ready]
      {{- else }}
      httpGet:
        path: {{ $probePath }}
        port: reads
        scheme: {{ include "eshuf.scheme" .chart | upper }}
      {{- end }}
    {{- if not $isSpot }}
    lifecycle:
      preStop:
        exec:
          {{- if $isMeta }}
          command: [/chart/before-stop, meta-ready]
          {{- else }}
          command: [/chart/before-stop, worker-ready, {{ quote .pool.restartWithin }}]
          {{- end }}
    {{- end }}
    resources: {{ toJson .pool.resources }}
    volumeMounts:
      - {name: data, mountPath: /data}
      - {name: tmp, mountPath: /tmp}
      - {name: scripts, mountPath: /chart}
      - {name: secret, mountPath: /secret}
      {{- if $values.tls.enabled }}
      - {name: tls, mountPath: /tls}
      {{- end }}
      {{- range $values.volumeMounts }}
      - {{ toJson . }}
      {{- end }}
volumes:
  {{- if $isSpot }}
  # On the node's own disk, the kubelet would evict a full worker without any grace.
  - name: data
    ephemeral:
      volumeClaimTemplate:
        spec: {{- include "eshuf.claim" .pool | nindent 10 }}
  {{- end }}
  - {name: tmp, emptyDir: {}}
  - {name: scripts, configMap: {name: {{ $release }}-scripts, defaultMode: 0555}}
  - {name: secret, secret: {secretName: {{ $values.existingSecret | default $release }}, defaultMode: 0440}}
  {{- if $values.tls.enabled }}
  - {name: tls, secret: {secretName: {{ include "eshuf.tlsSecret" .chart }}, defaultMode: 0440}}
  {{- end }}
  {{- range $values.volumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* What every pod has. It takes the `chart`, and the values of a `pool`. */}}
{{- define "eshuf.podSettings" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .chart.Values.imagePullSecrets }}
{{- with pick .pool "nodeSelector" "tolerations" "priorityClassName" }}
{{ toYaml . }}
{{- end }}
{{- end }}

{{/* What every container has. */}}
{{- define "eshuf.containerSettings" -}}
image: {{ required "set `image`: see docs/kubernetes.md" .Values.image | quote }}
imagePullPolicy: {{ .Values.imagePullPolicy }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The spec of the claim for a pod's data. It takes the values of its pool. */}}
{{- define "eshuf.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ .storage }}}
{{- end }}
