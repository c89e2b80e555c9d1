{{/* The spec of a pod. It takes the `chart`, and the `name` and values of its `pool`. */}}
{{- define "eshuf.pod" -}}
{{- $release := .chart.Release.Name }}
{{- $values := .chart.Values }}
{{- $isMeta := eq .name "meta" -}}
serviceAccountName: {{ $release }}
# Kubernetes would add variables such as ESHUF_PORT.
enableServiceLinks: false
terminationGracePeriodSeconds: {{ add (.pool.drainSeconds | default 0) 60 }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
{{- with pick .pool "nodeSelector" "tolerations" "priorityClassName" }}
{{ toYaml . }}
{{- end }}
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
    image: {{ required "set `image`: see docs/kubernetes.md" $values.image | quote }}
    imagePullPolicy: {{ $values.imagePullPolicy }}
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
      - --drain-on-term={{ int .pool.drainSeconds }}
      {{- end }}
      {{- range .pool.flags }}
      - {{ quote . }}
      {{- end }}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      - {name: POD_HOST, value: "$(POD_NAME).{{ include "eshuf.domain" .chart }}"}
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
        # With one copy the cluster can never lose a machine, so /readyz would never pass.
        path: {{ ternary "/healthz" "/readyz" (eq (int $values.copies) 1) }}
        port: reads
        scheme: {{ include "eshuf.scheme" .chart | upper }}
      {{- end }}
    {{- if eq .name "workers" }}
    lifecycle:
      preStop:
        exec:
          command: [/chart/before-stop, {{ quote .pool.restartWithin }}]
    {{- end }}
    resources: {{ toJson .pool.resources }}
    securityContext:
      readOnlyRootFilesystem: true
      allowPrivilegeEscalation: false
      capabilities: {drop: [ALL]}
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
  {{- if eq .name "spot" }}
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

{{/* The spec of the claim for a pod's data. It takes the values of its pool. */}}
{{- define "eshuf.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ .storage }}}
{{- end }}
