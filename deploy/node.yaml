# The template of /etc/purgedb/node.yaml. Only node_id differs between the nodes.
node_id: 0
data_directory: /var/lib/purgedb
# On a volume that is never restored together with data_directory.
witness_directory: /var/lib/purgedb-witness
pid_file: /run/purgedb/pid
http:
  host: 0.0.0.0
# Publishes the weight for the agent check of haproxy.cfg.
weight_port: 5985
admin:
  user: admin
  password_hash: "<purgedb hash-password>"
# Holds the output of 'openssl rand -hex 32'. Keep it off the disk of data_directory.
encryption:
  key_file: encryption.key
security:
  http_tls: {certificate_file: node.pem, key_file: node.key}
  cluster_tls: {certificate_file: node.pem, key_file: node.key, ca_file: ca.pem}
cluster:
  secret: "<openssl rand -hex 32>"
  worker_count: 4
  nodes:
    - {id: 0, host: db0.example.org, zone: a}
    - {id: 1, host: db1.example.org, zone: b}
    - {id: 2, host: db2.example.org, zone: c}
  listen:
    host: 0.0.0.0
