{{- $values := .Values }}
{{- /* Kubernetes would take a longer name, and then create no pod: their revision's label has 63 characters at most. */}}
{{- if not (regexMatch "^[a-z][-a-z0-9]{0,39}$" .Release.Name) }}
{{- fail "the release's name must begin with a letter, and have at most 40 letters, digits and hyphens" }}
{{- end }}
{{- $domain := printf "%s-nodes.%s.svc" .Release.Name .Release.Namespace }}
{{- range $role := list "coordinator" "worker" "builder" }}
{{- $pool := get $values (print $role "s") }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := merge (include "seamline.labels" $ | fromYaml) (dict "app.kubernetes.io/component" $role) }}
{{- /* Nodes of different releases don't talk to each other, so a rolling update to another image would never end. */}}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- $isOtherImage := ne (first .spec.template.spec.containers).image $values.image }}
{{- if and $isOtherImage (or .spec.replicas .status.replicas) }}
{{- fail "all nodes must change their image together: first upgrade with the old image and stopped=true, and wait until the pods are gone" }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ ternary 0 $pool.replicas $values.stopped }}
  # No worker is ready until all of a new cluster's have started.
  podManagementPolicy: Parallel
  {{- if ne $role "builder" }}
  # A restarted worker answers reads at once, but takes its partitions back only after it has warmed its cache.
  # A coordinator is ready as soon as it listens, before it can stand in for the next one to restart.
  minReadySeconds: 30
  {{- end }}
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      {{- include "seamline.pod" $ | nindent 6 }}
      # On SIGTERM a worker hands its partitions over, which takes up to 20 s. A coordinator has nothing to
      # hand over and no handler, so as a container's first process it ignores that signal.
      terminationGracePeriodSeconds: {{ eq $role "coordinator" | ternary 1 30 }}
      nodeSelector: {{ toJson $pool.nodeSelector }}
      tolerations: {{ toJson $pool.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ toJson $labels }}}
      containers:
        - {{- include "seamline.container" $ | nindent 10 }}
          args:
            {{- if eq $role "coordinator" }}
            - coordinator
            {{- if $values.newCluster }}
            - --workers={{ $values.workers.replicas }}
            {{- end }}
            {{- else }}
            - worker
            - --threads={{ $pool.cpus }}
            - --memory={{ int $pool.memoryMiB }}MiB
            - --cache={{ int $pool.cacheGiB }}GiB
            {{- range $values.external }}
            - {{ print "--external=" . | quote }}
            {{- end }}
            {{- end }}
            {{- if eq $role "builder" }}
            - --backfill-only
            {{- end }}
            - --name=$(POD_NAME)
            - --dir=/var/cache/seamline/node
            - {{ include "seamline.store" $ }}
            - {{ print "--meta=" (required "set meta to etcds://host:port,.../prefix" $values.meta) | quote }}
            - --listen=0.0.0.0
            - --advertise=$(POD_NAME).{{ $domain }}
            - --port=4567
            - --secret-file=/etc/seamline/cluster/secret
            - --admin-password-file=/etc/seamline/cluster/admin-password
            - --tls-cert=/etc/seamline/tls/tls.crt
            - --tls-key=/etc/seamline/tls/tls.key
            - --tls-ca=/etc/seamline/tls/ca.crt
            {{- range $pool.flags }}
            - {{ quote . }}
            {{- end }}
          ports:
            {{- if ne $role "coordinator" }}
            - {name: sql, containerPort: 4567}
            - {name: flight, containerPort: 4568}
            {{- end }}
            - {name: https, containerPort: 4569}
            - {name: peers, containerPort: 4570}
          startupProbe: {httpGet: {path: /health, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 150}
          livenessProbe: {httpGet: {path: /health, port: https, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /ready, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 3}
          # There is no limit on cores: a throttled worker holds up every epoch.
          resources:
            requests: {cpu: {{ quote $pool.cpus }}, memory: {{ include "seamline.withSlack" $pool.memoryMiB }}Mi}
            limits: {memory: {{ include "seamline.withSlack" $pool.memoryMiB }}Mi}
          volumeMounts:
            - {name: cache, mountPath: /var/cache/seamline}
            - {name: cluster, mountPath: /etc/seamline/cluster, readOnly: true}
            - {name: tls, mountPath: /etc/seamline/tls, readOnly: true}
      volumes:
        - name: cluster
          secret: {secretName: {{ required "set secrets.cluster to a Secret with `secret` and `admin-password`" $values.secrets.cluster | quote }}, defaultMode: 288}
        - name: tls
          secret: {secretName: {{ required "set secrets.tls to a Secret with tls.crt, tls.key and ca.crt" $values.secrets.tls | quote }}, defaultMode: 288}
        {{- if ne $role "worker" }}
        - {name: cache, emptyDir: {}}
        {{- end }}
  {{- if eq $role "worker" }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Retain}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $pool.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ include "seamline.withSlack" $pool.cacheGiB }}Gi}}
  {{- end }}
{{- if ne $role "builder" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  # Two workers could be a partition's owner and its second home.
  maxUnavailable: 1
  selector: {matchLabels: {{ toJson $labels }}}
{{- end }}
{{- end }}
