{{/* These take a list of the chart's context and a role. */}}

{{- define "keystone.labels" -}}
app.kubernetes.io/name: keystone
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The name of the role's headless service, under which its pods have theirs. */}}
{{- define "keystone.domain" -}}
{{- $chart := first . -}}
{{ $chart.Release.Name }}-{{ last . }}.{{ $chart.Release.Namespace }}.svc.{{ $chart.Values.clusterDomain }}
{{- end }}

{{/* A server's container, up to the flags that all roles have. */}}
{{- define "keystone.server" -}}
{{- $chart := first . -}}
{{- $own := get $chart.Values (last .) -}}
name: {{ last . }}
{{ include "keystone.container" $chart }}
resources:
  requests: {cpu: {{ $own.cores | quote }}, memory: {{ $own.memory | quote }}}
  # A spent limit on CPU stops every thread until the next period, and compiling on spare cores would spend it.
  limits: {memory: {{ $own.memory | quote }}}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: CORES
    valueFrom: {resourceFieldRef: {resource: requests.cpu}}
  - name: KEYSTONE_JAVA_OPTIONS
    value: {{ print "-XX:MaxRAMPercentage=70 -XX:ActiveProcessorCount=$(CORES) " $chart.Values.javaOptions | trim | quote }}
ports:
  - {name: monitor, containerPort: 7800}
startupProbe:
  httpGet: {scheme: HTTPS, port: 7800, path: /health}
  periodSeconds: 2
  timeoutSeconds: 6
  failureThreshold: 300
  # A process that hangs cannot hand over its work, so it is not given the pod's grace period.
  terminationGracePeriodSeconds: 5
livenessProbe:
  httpGet: {scheme: HTTPS, port: 7800, path: /health}
  timeoutSeconds: 6
  failureThreshold: 6
  terminationGracePeriodSeconds: 5
readinessProbe:
  httpGet: {scheme: HTTPS, port: 7800, path: /ready}
  periodSeconds: 2
  timeoutSeconds: 6
volumeMounts:
  - {name: secrets, mountPath: /etc/keystone, readOnly: true}
  {{- if $chart.Values.scraperSecret }}
  - {name: scrapers, mountPath: /etc/scrapers, readOnly: true}
  {{- end }}
  {{- if $own.disk }}
  - {name: data, mountPath: /var/lib/keystone}
  {{- end }}
  {{- if and (eq (last .) "storage") $chart.Values.blob.credentialsSecret }}
  - {name: bucket, mountPath: /etc/bucket, readOnly: true}
  {{- end }}
command: [keystone, {{ last . }}]
args:
  - --tls=/etc/keystone
  - --monitor=0.0.0.0:7800
  {{- if $chart.Values.scraperSecret }}
  - --monitor-trust=/etc/scrapers/authority.pem
  {{- end }}
  {{- range $own.flags }}
  - {{ quote . }}
  {{- end }}
{{- end }}

{{- define "keystone.claim" -}}
{{- $own := get (first .).Values (last .) -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ $own.disk | quote }}}}
      {{- with $own.storageClass }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{- define "keystone.spread" -}}
topologySpreadConstraints:
  - topologyKey: {{ (first .).Values.zoneLabel }}
    maxSkew: 1
    {{- if eq (last .) "directory" }}
    # Or a zone that has no machine yet would not count, and two members' volumes could lie in one zone for good.
    minDomains: 3
    {{- end }}
    whenUnsatisfiable: {{ eq (last .) "proxy" | ternary "ScheduleAnyway" "DoNotSchedule" }}
    labelSelector:
      matchLabels: {{- include "keystone.labels" . | nindent 8 }}
{{- end }}

{{/* These take the chart's context. */}}

{{- define "keystone.members" -}}
{{- range until 3 }}{{ if . }},{{ end }}{{ $.Release.Name }}-directory-{{ . }}.{{ include "keystone.domain" (list $ "directory") }}:7600{{ end }}
{{- end }}

{{- define "keystone.container" -}}
image: {{ required "set image to one built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* What all pods have. It ends within the list of volumes. */}}
{{- define "keystone.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7687
  fsGroup: 7687
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: secrets
    secret:
      secretName: {{ required "set tlsSecret to a Secret with the files of `keystone certificates`" .Values.tlsSecret | quote }}
      defaultMode: 288 # 0440
  {{- with .Values.scraperSecret }}
  - name: scrapers
    secret: {secretName: {{ quote . }}}
  {{- end }}
{{- end }}
