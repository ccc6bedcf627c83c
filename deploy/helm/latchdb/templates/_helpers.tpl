{{/* The argument is a list of the release and the component. */}}
{{- define "latchdb.labels" -}}
{{ dict "app.kubernetes.io/name" "latchdb" "app.kubernetes.io/instance" (first .).Name "app.kubernetes.io/component" (last .) | toJson }}
{{- end }}

{{- define "latchdb.podSettings" -}}
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7379
  runAsGroup: 7379
  fsGroup: 7379
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "latchdb.containerSettings" -}}
image: {{ required "image is required: build the Dockerfile, and pass --set image=NAME:TAG" .Values.image | quote }}
securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
{{- end }}
