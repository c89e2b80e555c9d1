# Helm would stop all pools at once, and so leave the spot workers nowhere to drain to.
{{- $name := print .Release.Name "-uninstall" }}
{{- $pool := print .Release.Name "-spot" }}
{{- $rules := list
  (dict "resources" (list "statefulsets") "resourceNames" (list $pool) "verbs" (list "get"))
  (dict "resources" (list "statefulsets/scale") "resourceNames" (list $pool) "verbs" (list "patch")) }}
{{ include "eshuf.account" (dict "chart" . "name" $name "rules" $rules) }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{- include "eshuf.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: pre-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    spec:
      serviceAccountName: {{ $name }}
      restartPolicy: OnFailure
      {{- include "eshuf.podSettings" (dict "chart" . "pool" .Values.meta) | nindent 6 }}
      containers:
        - name: uninstall
          {{- include "eshuf.containerSettings" . | nindent 10 }}
          command: [/chart/before-uninstall, {{ $pool }}]
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: scripts, mountPath: /chart}
      volumes:
        - {name: scripts, configMap: {name: {{ .Release.Name }}-scripts, defaultMode: 0555}}
