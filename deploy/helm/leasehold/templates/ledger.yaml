{{- $deployment := .Values.deployment }}
{{- /* The voters load the proxy's certificate too, so that an alert precedes its expiry. */}}
{{- $voters := dict "component" "ledger" "role" .Values.voters "count" 5 "firstIndex" 0 "publicTlsSecret" (and $deployment.proxyHost .Values.proxy.tlsSecret) }}
{{- $archives := dict "component" "archive" "role" .Values.archives "count" $deployment.archiveCount "firstIndex" 1000 }}
{{- range list $voters $archives }}
{{- if .count }}
{{- $_ := merge . (dict "clientPort" 7000 "httpPort" 7100 "readinessPath" "/readyz/current") }}
{{- $_ := set . "root" $ }}
{{- $_ := set . "files" (include "leasehold.ledgerFiles" .) }}
{{- $component := list $ .component }}
---
{{ include "leasehold.commonObjects" . }}
---
{{ include "leasehold.headlessService" . }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "leasehold.metadata" $component | nindent 2 }}
spec:
  serviceName: {{ include "leasehold.name" $component }}
  replicas: {{ .count }}
  ordinals: { start: 1 }
  # No node is ready until its peers run. With this policy a rollout can signal a pod while another is
  # down, so the node itself waits until its stop is safe.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "leasehold.selector" $component | nindent 6 }}
  template:
    {{- include "leasehold.podTemplate" . | nindent 4 }}
      containers:
        - name: {{ .component }}
          args: [ledger]
          {{- include "leasehold.container" . | nindent 10 }}
            - { name: LEASEHOLD_CONFIG, value: /etc/leasehold/configuration/$(POD_NAME).toml }
            - { name: LEASEHOLD_PROFILE, value: /etc/leasehold/configuration/profile.toml }
          volumeMounts:
            - { name: data, mountPath: /var/lib/leasehold }
            - { name: configuration, mountPath: /etc/leasehold/configuration, readOnly: true }
            # Only its own key, so that it cannot pass for another node.
            - { name: keys, mountPath: /etc/leasehold/keys/tls.key, subPathExpr: $(POD_NAME).key, readOnly: true }
            - { name: keys, mountPath: /etc/leasehold/keys/tls.pem, subPathExpr: $(POD_NAME).pem, readOnly: true }
            {{- if .publicTlsSecret }}
            - { name: public, mountPath: /etc/leasehold/public, readOnly: true }
            {{- end }}
            {{- if $deployment.firstStateFile }}
            - { name: first-state, mountPath: /mnt/first-state, readOnly: true }
            {{- end }}
      volumes:
        {{- include "leasehold.volumes" . | nindent 8 }}
        {{- with .publicTlsSecret }}
        - name: public
          secret: { secretName: {{ quote . }}, defaultMode: 288, optional: true }
        {{- end }}
        {{- if $deployment.firstStateFile }}
        - name: first-state
          {{- toYaml $.Values.firstStateVolume | nindent 10 }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: {{ .role.storage.size }} }
        {{- with .role.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- end }}
{{- end }}
