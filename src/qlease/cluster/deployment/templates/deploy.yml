# Installs qlease and starts every host's nodes. Running nodes are not restarted; restart.yml does that.
#   ansible-playbook -i inventory.ini deploy.yml -e qlease_wheel=/path/to/qlease.whl
- name: Deploy qlease
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Create the service user
      ansible.builtin.user:
        name: qlease
        system: true
        create_home: false
        shell: /usr/sbin/nologin

    - name: Copy the wheel
      ansible.builtin.copy:
        src: "{{ qlease_wheel }}"
        dest: /opt/qlease/wheels/
        mode: "0644"
      register: wheel

    - name: Install the wheel and its dependencies
      ansible.builtin.pip:
        name: "/opt/qlease/wheels/{{ qlease_wheel | basename }}"
        virtualenv: /opt/qlease
        virtualenv_command: "{{ qlease_python | default('python3') }} -m venv"

    # The copy above is unchanged when a failed run is repeated, so a file records what has been installed.
    - name: Compare the wheel with the installed one
      ansible.builtin.copy: &record_wheel
        content: "{{ wheel.checksum }}"
        dest: /opt/qlease/installed-wheel.sha1
        mode: "0644"
      check_mode: true
      register: installed_wheel

    - name: Reinstall a changed wheel that has the same version
      ansible.builtin.pip:
        name: "/opt/qlease/wheels/{{ qlease_wheel | basename }}"
        virtualenv: /opt/qlease
        extra_args: --force-reinstall --no-deps
      when: installed_wheel.changed

    - name: Record the installed wheel
      ansible.builtin.copy: *record_wheel

    - name: Create the configuration directories
      ansible.builtin.file:
        path: "{{ item }}"
        state: directory
        owner: root
        group: qlease
        mode: "0750"
      loop: [/etc/qlease, /etc/qlease/credentials]

    # The admin token and the authority's key stay on this machine.
    - name: Copy the cluster file and credentials
      ansible.builtin.copy:
        src: "{{ playbook_dir }}/{{ item }}"
        dest: "/etc/qlease/{{ item }}"
        owner: root
        group: qlease
        mode: "0640"
      loop: [cluster.json, credentials/cluster.secret, credentials/ca.crt, credentials/node.pem]

    - name: Copy the gateways' certificate
      ansible.builtin.copy:
        src: "{{ playbook_dir }}/credentials/gateway.pem"
        dest: /etc/qlease/credentials/gateway.pem
        owner: root
        group: qlease
        mode: "0640"
      when: inventory_hostname in groups['gateways']

    # A repair can move replicas to any spare host.
    - name: Copy the archive's credentials, if the plan has them
      ansible.builtin.copy:
        src: "{{ item }}"
        dest: /etc/qlease/credentials/
        owner: root
        group: qlease
        mode: "0640"
      with_fileglob: "{{ playbook_dir }}/credentials/archive.env"
      diff: false

    # An emptied replica of a marked group waits for a peer with data, and does not start the group empty.
    - name: Create the directory in which replicas mark their groups as founded
      ansible.builtin.file:
        path: /etc/qlease/founded-groups
        state: directory
        owner: qlease
        group: qlease
        mode: "0755"

    - name: Copy the markers of the plan
      ansible.builtin.copy:
        src: "{{ item }}"
        dest: /etc/qlease/founded-groups/
        mode: "0644"
      with_fileglob: "{{ playbook_dir }}/founded-groups/*"
      when: inventory_hostname in groups['coordinators']

    - name: Remove the marker of an earlier plan
      ansible.builtin.file:
        path: /etc/qlease/founded-groups/all
        state: absent
      when: (playbook_dir ~ '/founded-groups/all') is not exists

    - name: Install the systemd unit
      ansible.builtin.copy:
        src: "{{ playbook_dir }}/qlease-node@.service"
        dest: /etc/systemd/system/qlease-node@.service
        mode: "0644"

    - name: Start the nodes
      ansible.builtin.systemd:
        name: "qlease-node@{{ inventory_hostname }}"
        daemon_reload: true
        enabled: true
        state: started

    # With all coordinators running, every group elects a leader. systemd reports a start even if the process exits.
    # Running nodes of release 0.5.0 or earlier write no markers, so only a later release's plan can fail here.
    - name: Wait until the replicas of a new plan have data
      ansible.builtin.command:
        argv:
          - /opt/qlease/bin/python
          - -m
          - qlease.cluster.marker_check
          - /etc/qlease
          - "{{ inventory_hostname }}"
          - "{{ qlease_start_timeout_s | default(60) }}"
      when:
        - inventory_hostname in groups['coordinators']
        - groups['coordinators'] is subset(ansible_play_hosts)
        - (playbook_dir ~ '/founded-groups/all') is not exists
      register: marker_check
      changed_when: false
      failed_when: marker_check.rc != 0 and (playbook_dir ~ '/records-starts') is exists

    # `cluster init` must never found one of these groups again.
    - name: Mark the groups as founded in the plan
      when: >-
        groups['coordinators'] | map('extract', hostvars) | map(attribute='marker_check.rc', default=1) | list is subset([0])
      delegate_to: localhost
      become: false
      run_once: true
      block:
        - name: Create the marker directory
          ansible.builtin.file:
            path: "{{ playbook_dir }}/founded-groups"
            state: directory
            mode: "0755"

        - name: Write the marker
          ansible.builtin.copy:
            content: ""
            dest: "{{ playbook_dir }}/founded-groups/all"
            mode: "0644"
