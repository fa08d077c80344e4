# Copies every node's data into this directory, for `qlease audit --data-dir .`
# The nodes stop while their data is archived, and those that were running start again before the download.
#   ansible-playbook -i inventory.ini collect.yml
- name: Collect the nodes' data
  hosts: all
  gather_facts: false
  ignore_unreachable: true
  vars:
    qlease_data_directory: /var/lib/qlease
    qlease_staging_directory: /var/tmp
    local_archive: "{{ playbook_dir }}/archives/{{ inventory_hostname }}.tar"
    # A reused host may keep the stale directory of a replica that now runs elsewhere.
    exclusions: >-
      {{ (lookup('file', playbook_dir + '/cluster.json') | from_json).addresses | dict2items
         | selectattr('key', 'match', 'ledger-|catalog-') | rejectattr('value.host', 'equalto', inventory_hostname)
         | map(attribute='key') | map('regex_replace', '^(.+)$', '--exclude=nodes/\1') | list }}
  tasks:
    - name: Check that the archive fits on every host
      ansible.builtin.shell: |
        set -e
        needed=$(du -sk {{ (qlease_data_directory + '/nodes') | quote }} | cut -f1)
        free=$(df -Pk {{ qlease_staging_directory | quote }} | awk 'NR == 2 {print $4}')
        if [ "$needed" -ge "$free" ]; then
          echo "the archive needs $needed KiB, and qlease_staging_directory has $free KiB" >&2
          exit 1
        fi
      become: true
      changed_when: false
      any_errors_fatal: true

    - name: Remove the files of an interrupted run
      ansible.builtin.file:
        path: "{{ playbook_dir }}/{{ item }}"
        state: absent
      loop: [archives]
      delegate_to: localhost
      run_once: true
      vars: &as_login_user
        ansible_become: false

    - name: Create a private directory of the login user
      ansible.builtin.tempfile:
        path: "{{ qlease_staging_directory }}"
        prefix: qlease-
        state: directory
      register: staging
      vars: *as_login_user

    - name: Archive and download the data
      when: staging.path is defined
      block:
        - name: Archive the data of stopped nodes
          become: true
          block:
            - name: Stop the nodes
              ansible.builtin.systemd:
                name: "qlease-node@{{ inventory_hostname }}"
                state: stopped
              register: stopping

            - name: Write the archive
              ansible.builtin.command:
                argv: "{{ ['tar', '-C', qlease_data_directory, '-cf', staging.path + '/nodes.tar'] + exclusions + ['nodes'] }}"
          always:
            - name: Start the nodes again
              ansible.builtin.systemd:
                name: "qlease-node@{{ inventory_hostname }}"
                state: started
              when: stopping is changed

        - name: Give the archive to the login user
          ansible.builtin.file:
            path: "{{ staging.path }}/nodes.tar"
            owner: "{{ staging.uid }}"
            mode: "0600"
            follow: false
          become: true

        # With `become`, fetch holds the whole file in memory, several times. Without, it streams.
        - name: Download the archive
          ansible.builtin.fetch:
            src: "{{ staging.path }}/nodes.tar"
            dest: "{{ local_archive }}"
            flat: true
          vars: *as_login_user

        - name: Unpack the archive
          ansible.builtin.command:
            argv: [tar, -C, "{{ playbook_dir }}/archives", -xf, "{{ local_archive }}"]
            removes: "{{ local_archive }}"
          delegate_to: localhost
          vars: *as_login_user
      always:
        - name: Remove the archive from the host
          ansible.builtin.file:
            path: "{{ staging.path }}"
            state: absent
          vars: *as_login_user

        - name: Remove the local archive
          ansible.builtin.file:
            path: "{{ local_archive }}"
            state: absent
          delegate_to: localhost
          vars: *as_login_user

    - name: Replace an earlier copy
      ansible.builtin.shell:
        cmd: test -d archives/nodes && rm -rf nodes && mv archives/nodes nodes
        chdir: "{{ playbook_dir }}"
      delegate_to: localhost
      run_once: true
      vars: *as_login_user
