# A pod that stops reads its pool, to tell a restart from a rollout and from being scaled away.
{{- $pools := list (print .Release.Name "-meta") (print .Release.Name "-workers") }}
{{- $rule := dict "resources" (list "statefulsets") "resourceNames" $pools "verbs" (list "get") }}
{{ include "eshuf.account" (dict "chart" . "name" .Release.Name "rules" (list $rule) "annotations" .Values.serviceAccountAnnotations) }}
