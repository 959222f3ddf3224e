# A proxy beyond loopback lets nobody in until there is a user, so one on loopback makes the first.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-first-user
  annotations:
    helm.sh/hook: post-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    spec:
      restartPolicy: OnFailure
      {{- include "keystone.pod" . | nindent 6 }}
      containers:
        - name: first-user
          {{- include "keystone.container" . | nindent 10 }}
          resources:
            limits: {cpu: "2", memory: 2Gi}
          env:
            - {name: ADMIN, value: {{ quote .Values.admin.name }}}
            - {name: KEYSTONE_JAVA_OPTIONS, value: {{ print "-Xmx512m " .Values.javaOptions | trim | quote }}}
            - name: KEYSTONE_PASSWORD
              valueFrom:
                secretKeyRef:
                  name: {{ required "set admin.passwordSecret" .Values.admin.passwordSecret | quote }}
                  key: password
          volumeMounts:
            - {name: secrets, mountPath: /etc/keystone, readOnly: true}
          command: [bash, -c]
          args:
            - |
              keystone proxy --tls=/etc/keystone --listen=localhost:7687 --directory={{ include "keystone.members" . }} &
              until KEYSTONE_NEW_PASSWORD=$KEYSTONE_PASSWORD keystone user set "$ADMIN" --password --role=admin \
                --user="$ADMIN" --address=localhost:7687 --trust=/etc/keystone/authority.pem; do
                kill -0 $! || exit
                sleep 2
              done
              kill $! && wait
