# Stops the cluster and copies every node's data into this directory, for `qlease audit --data-dir .`
# deploy.yml starts the cluster again.
#   ansible-playbook -i inventory.ini collect.yml
- name: Collect the nodes' data
  hosts: all
  become: true
  gather_facts: false
  ignore_unreachable: true
  vars:
    archive: "{{ playbook_dir }}/archives/{{ inventory_hostname }}.tar"
  tasks:
    - name: Remove an earlier copy
      ansible.builtin.file:
        path: "{{ playbook_dir }}/{{ item }}"
        state: absent
      loop: [archives, nodes]
      delegate_to: localhost
      become: false
      run_once: true

    - name: Stop the nodes
      ansible.builtin.systemd:
        name: "qlease-node@{{ inventory_hostname }}"
        state: stopped

    - name: Archive the data
      ansible.builtin.command: tar -C /var/lib/qlease -cf /var/lib/qlease/nodes.tar nodes

    - name: Download the archive
      ansible.builtin.fetch:
        src: /var/lib/qlease/nodes.tar
        dest: "{{ archive }}"
        flat: true

    - name: Remove the archive from the host
      ansible.builtin.file:
        path: /var/lib/qlease/nodes.tar
        state: absent

    - name: Unpack the archive
      ansible.builtin.command:
        argv: [tar, -C, "{{ playbook_dir }}", -xf, "{{ archive }}"]
        removes: "{{ archive }}"
      delegate_to: localhost
      become: false
