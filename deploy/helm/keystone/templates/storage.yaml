{{- $role := list . "storage" }}
{{- $blob := .Values.blob }}
{{- if lt (len (uniq .Values.zones)) 3 }}
{{- fail "set zones to three or more values of zoneLabel" }}
{{- end }}
{{- if eq (empty $blob.credentialsSecret) (empty $blob.credentialsFrom) }}
{{- fail "set either blob.credentialsSecret or blob.credentialsFrom" }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-storage
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
{{- range $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-storage-{{ $zone }}
spec:
  serviceName: {{ $.Release.Name }}-storage
  replicas: {{ $.Values.storage.nodesPerZone }}
  podManagementPolicy: Parallel
  # Kubernetes would roll all zones at once, and so stop every copy of some partitions.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "keystone.labels" $role | nindent 6 }}
      keystone/zone: {{ quote $zone }}
  template:
    metadata:
      labels: {{- include "keystone.labels" $role | nindent 8 }}
        keystone/zone: {{ quote $zone }}
    spec:
      terminationGracePeriodSeconds: 60
      serviceAccountName: {{ $.Release.Name }}-storage
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ quote $zone }}
      {{- include "keystone.pod" $ | nindent 6 }}
        {{- with $blob.credentialsSecret }}
        - name: bucket
          secret: {secretName: {{ quote . }}, defaultMode: 288}
        {{- end }}
      containers:
        - {{- include "keystone.server" $role | nindent 10 }}
            - --dir=/var/lib/keystone/storage
            - --name=$(POD_NAME)
            - --zone={{ $zone }}
            - --listen=0.0.0.0:7700
            - --advertise=$(POD_NAME).{{ include "keystone.domain" $role }}:7700
            - --read-listen=0.0.0.0:7701
            - --read-advertise=$(POD_NAME).{{ include "keystone.domain" $role }}:7701
            - --directory={{ include "keystone.members" $ }}
            - --disk-cache={{ $.Values.storage.diskCache }}
            - --blob-endpoint={{ required "set blob.endpoint" $blob.endpoint }}
            - --blob-bucket={{ required "set blob.bucket" $blob.bucket }}
            - --blob-region={{ $blob.region }}
            {{- if $blob.credentialsSecret }}
            - --blob-credentials=/etc/bucket/credentials
            {{- else }}
            - --blob-credentials-from={{ $blob.credentialsFrom }}
            {{- end }}
  {{- include "keystone.claim" $role | nindent 2 }}
{{- end }}
