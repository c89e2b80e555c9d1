"""`health` finds a firewall that the coordinator's own connections do not pass."""

from networks import needs_root, run_isolated


@needs_root
def test_health_names_a_blocked_download_port_on_the_coordinators_machine(tmp_path):
    script = """
        mount -t tmpfs run /run
        ip netns add b
        ip link add a0 up type veth peer name b0 netns b
        ip addr add 10.9.0.1/24 dev a0
        ip -n b addr add 10.9.0.2/24 dev b0; ip -n b link set b0 up; ip -n b link set lo up
        node --coordinators 10.9.0.1 --plain-http
        ip netns exec b "$program" node --dir b --secret-file secret --memory 64MB \\
            --coordinators 10.9.0.1 --plain-http 2>log-b &
        export ESHUF_URL=http://10.9.0.1:7400
        until eshuf health >report 2>&1 && grep -q '2 live' report; do sleep 0.1; done
        nft add table inet t
        nft add chain inet t c '{ type filter hook input priority 0; }'
        nft add rule inet t c iif a0 tcp dport 7405 drop
        for _ in 1 2 3; do eshuf health || true; done
    """
    reports = run_isolated(tmp_path, "", script)
    assert b"download port" in reports
