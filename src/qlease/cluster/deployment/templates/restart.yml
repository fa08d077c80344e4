# A rolling restart. It stops at the first host whose nodes do not serve again.
#   ansible-playbook -i inventory.ini restart.yml
- name: Restart the coordinators, one host at a time
  hosts: coordinators
  serial: 1
  any_errors_fatal: true
  gather_facts: false
  tasks: &restart_tasks
    - name: Restart the host's nodes
      ansible.builtin.command: /opt/qlease/bin/qlease cluster restart --data-dir /var/lib/qlease
      become: true

- name: Restart the workers, a tenth at a time
  hosts: workers:!coordinators
  serial: 10%
  any_errors_fatal: true
  gather_facts: false
  tasks: *restart_tasks
