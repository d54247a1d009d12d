/**
 * A FIX 4.4 venue for trials. QuickFIX/J or an engine of its own runs its sessions, so it shares no
 * protocol code with the gateway. It knows no epochs, and an order ID that comes twice trades
 * twice.
 */
package dev.twinlane.fixvenue;
