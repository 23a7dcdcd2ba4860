# Three nodes, with one StatefulSet for each zone. Fill in the image and the zones, and create the
# secret first; see docs/guide/containers.md.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: ConfigMap
    metadata:
      name: purgedb
    data:
      node.yaml: |
        node_id: ${env:PURGEDB_NODE_ID}
        data_directory: /var/lib/purgedb/data
        witness_directory: /var/lib/purgedb-witness/witness
        pid_file: /tmp/pid
        http:
          host: 0.0.0.0
        admin:
          user: admin
          password_hash_file: password-hash
        encryption:
          key_file: encryption.key
        security:
          http_tls: {certificate_file: node.pem, key_file: node.key}
          cluster_tls: {certificate_file: node.pem, key_file: node.key, ca_file: ca.pem}
        cluster:
          secret_file: cluster-secret
          worker_count: 4
          nodes:
            - {id: 0, host: purgedb-a-0.purgedb-nodes, zone: a}
            - {id: 100, host: purgedb-b-100.purgedb-nodes, zone: b}
            - {id: 200, host: purgedb-c-200.purgedb-nodes, zone: c}
          listen:
            host: 0.0.0.0

  # The nodes must find each other before they are ready.
  - apiVersion: v1
    kind: Service
    metadata:
      name: purgedb-nodes
    spec:
      clusterIP: None
      publishNotReadyAddresses: true
      selector: {app: purgedb}
      ports:
        - {name: cluster, port: 6484}

  - apiVersion: v1
    kind: Service
    metadata:
      name: purgedb
    spec:
      selector: {app: purgedb}
      ports:
        - {name: https, port: 5984}

  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata:
      name: purgedb
    spec:
      maxUnavailable: 1
      selector:
        matchLabels: {app: purgedb}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata:
      name: purgedb-a
    spec:
      replicas: 1
      ordinals: {start: 0}
      serviceName: purgedb-nodes
      # No node is ready alone, and a restart must follow safe-to-stop.
      podManagementPolicy: Parallel
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: {app: purgedb, zone: a}
      template:
        metadata:
          labels: {app: purgedb, zone: a}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: "<zone a>"}
          automountServiceAccountToken: false
          enableServiceLinks: false
          terminationGracePeriodSeconds: 60
          securityContext: &security
            runAsNonRoot: true
            runAsUser: 10001
            runAsGroup: 10001
            fsGroup: 10001
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile: {type: RuntimeDefault}
          containers: &containers
            - name: purgedb
              image: "<image>"
              env:
                - name: PURGEDB_NODE_ID
                  valueFrom:
                    fieldRef:
                      fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
                - name: PURGEDB_JAVA_OPTS
                  value: -Xms3g -XX:+AlwaysPreTouch
              ports:
                - {name: https, containerPort: 5984}
                - {name: cluster, containerPort: 6484}
              resources:
                requests: {cpu: 8, memory: 32Gi}
                limits: {memory: 32Gi}
              startupProbe:
                httpGet: {path: /_live, port: https, scheme: HTTPS}
                periodSeconds: 2
                timeoutSeconds: 2
                failureThreshold: 900
              livenessProbe:
                httpGet: {path: /_live, port: https, scheme: HTTPS}
                periodSeconds: 10
                timeoutSeconds: 10
                failureThreshold: 6
              readinessProbe:
                httpGet: {path: /_up, port: https, scheme: HTTPS}
                periodSeconds: 2
                timeoutSeconds: 2
                failureThreshold: 2
              lifecycle:
                # The node serves until the service has stopped sending it new connections.
                preStop:
                  exec:
                    command: [sleep, "10"]
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: config, mountPath: /etc/purgedb, readOnly: true}
                - {name: data, mountPath: /var/lib/purgedb}
                - {name: witness, mountPath: /var/lib/purgedb-witness}
                - {name: temporary, mountPath: /tmp}
          volumes: &volumes
            - name: config
              projected:
                defaultMode: 288 # 0440
                sources:
                  - configMap: {name: purgedb}
                  - secret: {name: purgedb}
            - name: temporary
              emptyDir: {}
      volumeClaimTemplates: &claims
        - metadata: {name: data}
          spec:
            accessModes: [ReadWriteOnce]
            resources:
              requests: {storage: 200Gi}
        # Never restore it together with the data.
        - metadata: {name: witness}
          spec:
            accessModes: [ReadWriteOnce]
            resources:
              requests: {storage: 1Gi}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata:
      name: purgedb-b
    spec:
      replicas: 1
      ordinals: {start: 100}
      serviceName: purgedb-nodes
      podManagementPolicy: Parallel
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: {app: purgedb, zone: b}
      template:
        metadata:
          labels: {app: purgedb, zone: b}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: "<zone b>"}
          automountServiceAccountToken: false
          enableServiceLinks: false
          terminationGracePeriodSeconds: 60
          securityContext: *security
          containers: *containers
          volumes: *volumes
      volumeClaimTemplates: *claims

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata:
      name: purgedb-c
    spec:
      replicas: 1
      ordinals: {start: 200}
      serviceName: purgedb-nodes
      podManagementPolicy: Parallel
      updateStrategy: {type: OnDelete}
      selector:
        matchLabels: {app: purgedb, zone: c}
      template:
        metadata:
          labels: {app: purgedb, zone: c}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: "<zone c>"}
          automountServiceAccountToken: false
          enableServiceLinks: false
          terminationGracePeriodSeconds: 60
          securityContext: *security
          containers: *containers
          volumes: *volumes
      volumeClaimTemplates: *claims
