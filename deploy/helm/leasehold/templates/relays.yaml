{{- if .Values.relays.replicas }}
{{- $files := include "leasehold.relayFiles" . }}
{{- with dict "root" . "component" "relay" "role" .Values.relays "files" $files "workloadKind" "Deployment" "clientPort" 7050 "httpPort" 7150 "hidesUnready" true }}
{{ include "leasehold.commonObjects" . }}
---
{{ include "leasehold.headlessService" . }}
---
{{ include "leasehold.deployment" . }}
      containers:
        - name: relay
          args: [relay, --config, /etc/leasehold/configuration/node.toml]
          {{- include "leasehold.container" . | nindent 10 }}
          volumeMounts:
            - { name: configuration, mountPath: /etc/leasehold/configuration, readOnly: true }
            - { name: keys, mountPath: /etc/leasehold/keys, readOnly: true }
      volumes: {{- include "leasehold.volumes" . | nindent 8 }}
{{- end }}
{{- end }}
